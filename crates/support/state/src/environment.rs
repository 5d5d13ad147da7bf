//! The inputs of a run, which a saved state refers to and does not contain.

use crate::error::{LoadError, LoadResult};
use std::{any::Any, sync::Arc};

/// One value of each type that a `#[saveable(environment)]` field has.
#[derive(Clone, Default)]
pub struct Environment(Vec<Arc<dyn Any + Send + Sync>>);

/// In an environment, it lets a loaded `Bytes` share the allocation of its shared value. Use it only if each shared value
/// has an allocation of its own, because a slice of one buffer would keep the whole saved state in memory.
#[derive(Clone)]
pub struct ReuseSharedValues;

impl Environment {
    /// Adds `value`, which overrides an earlier value of its type.
    pub fn with_value<T: Any + Send + Sync>(mut self, value: T) -> Environment {
        self.0.push(Arc::new(value));
        self
    }

    pub fn get_value<T: Any + Clone>(&self) -> LoadResult<T> {
        let value = self.0.iter().rev().find_map(|value| value.downcast_ref::<T>());
        value.cloned().ok_or(LoadError::MissingEnvironmentValue(std::any::type_name::<T>()))
    }
}
