//! Saving and loading of simulation state.
//!
//! `#[derive(Saveable)]` saves every field, so a field whose type cannot be saved does not compile. Two attributes
//! exclude a field:
//!
//! - `#[saveable(environment)]`: the value is an input of the run, such as its configuration. Loading takes the value
//!   of that type from the [`Environment`], which is how a fork gets other settings.
//! - `#[saveable(cache)]`: no result depends on the value. Loading uses its `Default`.
//!
//! A list that grows with the slots must be a [`ChunkedVec`], so that checkpoints share its unchanged part.
//!
//! The contents of an `Arc` or of `Bytes` go to a table in which equal contents appear once, and one [`Loader`] shares
//! them again. Equal states therefore have equal encodings, whichever allocations they shared. `Mutex` is not
//! [`Saveable`], because loading would merge equal ones.
//!
//! The encoding has no field names and no version. Only the build that saved a state can load it.
//!
//! ```
//! use slotsim_state::{Environment, Saveable, SavedState};
//! use std::sync::Arc;
//!
//! #[derive(Saveable)]
//! struct Chain {
//!     #[saveable(environment)]
//!     slot_duration: i64,
//!     blocks: Vec<Arc<String>>,
//! }
//!
//! let saved = SavedState::new(&Chain { slot_duration: 12, blocks: vec![Arc::new("block".into()); 2] });
//! let chain: Chain = saved.load_root(&Environment::default().with_value(6i64)).unwrap();
//! assert_eq!(chain.slot_duration, 6);
//! assert!(Arc::ptr_eq(&chain.blocks[0], &chain.blocks[1]));
//! ```

#![forbid(unsafe_code)]

mod chunks;
mod codec;
mod collections;
mod digest;
mod environment;
mod error;
mod primitives;
mod saved_state;
mod shared_vec;

pub use chunks::ChunkedVec;
pub use codec::{Loader, Rewriter, Saveable, Saver, Section, SharedSaveable};
pub use digest::{DigestCache, SaverPosition};
pub use environment::{Environment, ReuseSharedValues};
pub use error::{LoadError, LoadResult};
pub use saved_state::SavedState;
pub use shared_vec::SharedVec;
pub use slotsim_state_derive::Saveable;
