//! Checks the five promises on the entries of a recording.
//!
//! ```text
//! disks -> audits -> Entry -> Checker -+-> timeline of faults, chain
//!                                      +-> agreement, validity, availability, order, recovery -> Promises
//! ```
//!
//! Each promise has a checker with its own state and its own [`PromiseResult`]. All five read one [`RunHistory`], and none
//! changes it. They share no decision logic with the nodes: thresholds, records and deadlines are derived here again.

#![forbid(unsafe_code)]

mod agreement;
mod audits;
mod availability;
mod chain;
mod checker;
mod disks;
mod fault_model;
mod occasion;
mod order;
mod recovery;
mod run_history;
mod slot_set;
mod timeline;
mod validity;
mod verdict;
mod violation;

pub use audits::{
    custody::{CustodyAuditor, find_early_repairs, list_decidable_losses},
    ledger::DiskLedger,
    observer::{AuditStart, DiskObserver, order_chain_sources},
    payloads::{AuditCheckpoint, Auditor, read_certified_blocks},
    question::{Question, QuestionKind},
    reads::{ChainRead, DiskReads, PayloadRead, ShardRead, SnapshotRead},
    stores::check_stores,
};
pub use chain::{BlockTerms, Chain, ChainSlot};
pub use checker::Checker;
pub use disks::{Audit, DiskTime, find_chain_end, map_payloads};
pub use fault_model::{ExcessCause, ModelExcess};
pub use recovery::{RECOVERY_SLOTS, RecoveryTimes};
pub use run_history::RunHistory;
pub use slot_set::SlotSet;
pub use timeline::{Timeline, node::NodeState};
pub use validity::OutcomeVerdict;
pub use verdict::{Finding, PromiseResult, PromiseStatus, Promises};
pub use violation::ViolationKind;
