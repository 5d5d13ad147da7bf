//! The kinds of faults. Each is one module with a `DEFINITION` and a type that implements `Fault`.

mod prelude;

use borsh::{BorshDeserialize, BorshSerialize};
use prelude::*;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

macro_rules! register_kinds {
    ($($module:ident::$kind:ident,)*) => {
        $(mod $module;)*
        $(pub use $module::$kind;)*

        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
        #[derive(Serialize, Deserialize, JsonSchema, strum::Display, strum::IntoStaticStr)]
        #[serde(rename_all = "kebab-case")]
        #[strum(serialize_all = "kebab-case")]
        pub enum FaultKind {
            $($kind,)*
        }

        impl FaultKind {
            pub const ALL: &[FaultKind] = &[$(FaultKind::$kind,)*];

            pub fn get_definition(self) -> &'static Definition {
                match self {
                    $(FaultKind::$kind => &$module::DEFINITION,)*
                }
            }

            pub(crate) fn resolve_fault(self, resolver: &Resolver) -> SettingResult<Arc<dyn Fault>> {
                match self {
                    $(FaultKind::$kind => Ok(Arc::new($kind::resolve_keys(resolver)?)),)*
                }
            }
        }
    };
}

// Append new kinds: run directories store the index, and labels follow this order.
register_kinds! {
    slow_builder::SlowBuilder,
    prover_killer::ProverKiller,
    vanish::Vanish,
    withhold_payload::WithholdPayload,
    withhold_proof::WithholdProof,
    split_view::SplitView,
    invalid_proof::InvalidProof,
    replay_proof::ReplayProof,
    omit_proof::OmitProof,
    withhold_snapshot::WithholdSnapshot,
    false_snapshot::FalseSnapshot,
    equivocate::Equivocate,
    false_observation::FalseObservation,
    false_sync::FalseSync,
    invalid_signature::InvalidSignature,
    crash::Crash,
    pause::Pause,
    clock_offset::ClockOffset,
    disk_full::DiskFull,
    slow_disk::SlowDisk,
    partition::Partition,
    delay::Delay,
    loss::Loss,
    withhold_shards::WithholdShards,
    bad_encoding::BadEncoding,
    late_proposer::LateProposer,
    clock_drift::ClockDrift,
    choose_winner::ChooseWinner,
    withhold_block::WithholdBlock,
    secret_proof::SecretProof,
    withhold_certificate::WithholdCertificate,
    fork::Fork,
    replay_messages::ReplayMessages,
    bandwidth::Bandwidth,
}
