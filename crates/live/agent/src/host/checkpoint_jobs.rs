//! The blocking steps of a checkpoint: saving the nodes, storing and copying the host's part, and deleting older ones.

use std::collections::BTreeMap;
use std::thread;

use anyhow::Result;
use rayon::prelude::*;
use slotsim_checkpoint::{PartEncoder, PartId};
use slotsim_node::{save_running_nodes, save_stopped_node};
use slotsim_regeneration::{Regenerator, SavedCatalog};
use slotsim_state::SavedState;
use slotsim_store::{discard_undo_data, sync_checkpoint};
use slotsim_supervisor::{CheckpointPlan, Input, Party};
use slotsim_switch::Switch;
use slotsim_types::{NodeId, ProtocolTime};
use slotsim_virtual::GuideState;

use super::cancellation::CancellationToken;
use super::jobs::JobContext;
use crate::host_part::HostPart;
use crate::part_transfer::{compute_identity, create_part_id, send_part};

/// The nodes of a host at the time of a checkpoint.
#[derive(Default)]
pub struct CheckpointNodes {
    pub running: Vec<NodeId>,
    /// Whether a failed write has stopped each.
    pub stopped: BTreeMap<NodeId, bool>,
    pub guide_state: Option<GuideState>,
}

impl JobContext {
    /// The clock must hold at `time` until this returns.
    pub fn save_nodes(&self, switch: &Switch, nodes: &CheckpointNodes, time: ProtocolTime) -> Result<HostPart> {
        let save_node = |(&node, &has_failed_write)| {
            let arguments = self.layout.get_node_arguments(&self.config, node);
            Ok((node, save_stopped_node(switch, &arguments, &self.config, time, has_failed_write)?))
        };
        let mut parts = save_running_nodes(switch, &nodes.running, time)?;
        parts.extend(nodes.stopped.par_iter().map(save_node).collect::<Result<Vec<_>>>()?);
        let catalog = self.get_regenerator()?.save_catalog()?;
        Ok(HostPart { nodes: parts, catalog, guide_state: nodes.guide_state.clone() })
    }

    /// Makes `part` and what it refers to durable, and copies it to its other holders.
    pub fn store_part(&self, plan: &CheckpointPlan, part: HostPart, token: &CancellationToken) -> Result<()> {
        part.nodes.par_iter().try_for_each(|(&node, _)| {
            sync_checkpoint(&self.layout.get_node_arguments(&self.config, node).data_directory)
        })?;
        let regenerator = self.get_regenerator()?;
        let (owner, state) = (Party::Host(self.host_index), SavedState::new(&part));
        let HostPart { nodes, catalog, .. } = part;
        drop(nodes);
        let (identity, previous_encoder) = (compute_identity(&self.config)?, self.part_encoder.lock().take());
        let mut encoder = previous_encoder.unwrap_or_else(|| PartEncoder::new(self.layout.get_root(), identity));
        let hashed_length = encoder.get_hashed_length(&catalog.get_file_length().0);
        let result = encoder.encode_part(create_part_id(plan.id, owner), state, vec![catalog.get_file_length()]);
        regenerator.verify_catalog(&catalog, hashed_length)?;
        let (part, catalog) = (&result?, &catalog);
        *self.part_encoder.lock() = Some(encoder);
        thread::scope(|scope| {
            for mut client in self.iter_peer_clients(plan.holders.get(&owner)) {
                scope.spawn(move || retry_copy(regenerator, catalog, token, || send_part(&mut client, part)));
            }
            retry_copy(regenerator, catalog, token, || Ok(self.parts.write_part(part)?))?;
            self.supervisor.send_input(Input::PartStored { checkpoint: plan.id, owner, digest: part.compute_digest() });
            Ok(())
        })
    }

    /// Deletes the other parts, and what the stores of `nodes` keep for a replay from before `time`. What a failure leaves
    /// only takes space, until the next call.
    pub fn prune_checkpoints(&self, is_kept: impl Fn(PartId) -> bool, nodes: &[NodeId], time: ProtocolTime) {
        _ = self.parts.retain_parts(is_kept);
        nodes.par_iter().for_each(|&node| {
            _ = discard_undo_data(&self.layout.get_node_arguments(&self.config, node).data_directory, time);
        });
    }
}

/// Repeats `copy_part` until it succeeds. It never does if `catalog` was damaged after its verification, so each failure verifies
/// it again. The finding starts a recovery, which cancels `token`.
fn retry_copy(
    regenerator: &Regenerator,
    catalog: &SavedCatalog,
    token: &CancellationToken,
    mut copy_part: impl FnMut() -> Result<()>,
) -> Result<()> {
    token.retry_operation(|| copy_part().inspect_err(|_| _ = regenerator.verify_catalog(catalog, 0)))
}

#[cfg(test)]
#[path = "../../../store/tests/common/mod.rs"]
mod test_chains;

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::Arc;

    use slotsim_backend::RealBackend;
    use slotsim_checkpoint::PartStore;
    use slotsim_control::layout::Layout;
    use slotsim_regeneration::HostStores;
    use slotsim_store::Store;
    use slotsim_supervisor::CheckpointId;
    use slotsim_types::Config;

    use super::test_chains::{create_commit, create_proven_chain};
    use super::*;
    use crate::host::cancellation::CancellationGuard;

    #[test]
    fn failed_copy_reports_a_catalog_that_was_damaged_after_its_verification() {
        let (root, config, node) = (tempfile::tempdir().unwrap(), Arc::new(Config::new_uniform(4, 1)), NodeId(0));
        let layout = Layout::new(root.path()).unwrap();
        let directory = layout.get_node_arguments(&config, node).data_directory;
        fs::create_dir_all(&directory).unwrap();
        let (mut store, _) = Store::open_audited(&directory, config.clone(), node, Default::default()).unwrap();
        store.append(create_commit(&config, &create_proven_chain(&config, 3, 0))).unwrap();
        store.get_flusher().flush().unwrap();
        drop(store);
        let (backend, run_directory) = (RealBackend::from_seed(config.clone()).unwrap(), root.path().into());
        let get_data_directory = Box::new(move |_| directory.clone());
        let stores = HostStores { config, run_directory, get_data_directory, input_log_path: None };
        let regenerator = Regenerator::start(stores, backend.into()).unwrap();
        regenerator.restart_from_stores(&[node]).unwrap();

        let catalog = regenerator.save_catalog().unwrap();
        let id = create_part_id(CheckpointId::GENESIS, Party::Host(0));
        let mut encoder = PartEncoder::new(layout.get_root(), [0; 32]);
        let part = encoder.encode_part(id, SavedState::new(&0u8), vec![catalog.get_file_length()]).unwrap();
        regenerator.verify_catalog(&catalog, 0).unwrap();
        // A cancelled token allows one attempt.
        let token = CancellationGuard::default().create_token();
        retry_copy(&regenerator, &catalog, &token, || anyhow::bail!("the peer is unreachable")).unwrap_err();
        assert!(!regenerator.is_catalog_damaged());

        let path = root.path().join(catalog.get_file_length().0);
        let mut bytes = fs::read(&path).unwrap();
        bytes[0] ^= 1;
        fs::write(path, bytes).unwrap();
        let parts = PartStore::new(root.path(), [0; 32]);
        retry_copy(&regenerator, &catalog, &token, || Ok(parts.write_part(&part)?)).unwrap_err();
        assert!(regenerator.is_catalog_damaged());
        assert_eq!(parts.list_parts(), []);
    }
}
