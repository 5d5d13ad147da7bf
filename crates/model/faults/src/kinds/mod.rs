//! The kinds of faults. Each is one module with a `DEFINITION` and a type that implements `Fault`.

mod bad_encoding;
mod bandwidth;
mod choose_winner;
mod clock_drift;
mod clock_offset;
mod crash;
mod delay;
mod disk_full;
mod equivocate;
mod false_observation;
mod false_snapshot;
mod false_sync;
mod fork;
mod invalid_proof;
mod invalid_signature;
mod late_proposer;
mod loss;
mod no_forward;
mod omit_proof;
mod partition;
mod pause;
mod prelude;
mod prover_killer;
mod prover_outage;
mod replay_messages;
mod replay_proof;
mod secret_proof;
mod slow_builder;
mod slow_disk;
mod split_view;
mod vanish;
mod withhold_block;
mod withhold_certificate;
mod withhold_payload;
mod withhold_proof;
mod withhold_shards;
mod withhold_snapshot;

use prelude::*;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

macro_rules! register_kinds {
    ($($module:ident::$kind:ident,)*) => {
        $(pub use $module::$kind;)*

        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Saveable)]
        #[derive(Serialize, Deserialize, JsonSchema, strum::Display, strum::IntoStaticStr, strum::VariantArray)]
        #[serde(rename_all = "kebab-case")]
        #[strum(serialize_all = "kebab-case")]
        pub enum FaultKind {
            $($kind,)*
        }

        impl FaultKind {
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

// Labels and layers follow this order.
register_kinds! {
    slow_builder::SlowBuilder,
    prover_killer::ProverKiller,
    prover_outage::ProverOutage,
    vanish::Vanish,
    withhold_payload::WithholdPayload,
    withhold_proof::WithholdProof,
    split_view::SplitView,
    invalid_proof::InvalidProof,
    replay_proof::ReplayProof,
    bad_encoding::BadEncoding,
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
    late_proposer::LateProposer,
    no_forward::NoForward,
    clock_drift::ClockDrift,
    bandwidth::Bandwidth,
    choose_winner::ChooseWinner,
    withhold_block::WithholdBlock,
    secret_proof::SecretProof,
    withhold_certificate::WithholdCertificate,
    fork::Fork,
    replay_messages::ReplayMessages,
}
