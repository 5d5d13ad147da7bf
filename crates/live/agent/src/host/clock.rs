//! A host's protocol clock: its table, its switch and its connections to the other hosts.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::thread;

use anyhow::Result;
use bytes::Bytes;
use slotsim_channel::{Mesh, Peer};
use slotsim_clock::{ClockMode, ClockTable, Window};
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::layout::iter_nodes;
use slotsim_control::plan::Plan;
use slotsim_journal::HostJournal;
use slotsim_scenario::Scenario;
use slotsim_switch::{RemoteHosts, Switch, SwitchSettings};
use slotsim_types::{Config, ProtocolTime};

#[derive(Clone)]
pub struct ProtocolClock {
    pub table: Arc<ClockTable>,
    pub switch: Arc<Switch>,
    pub journal: Arc<HostJournal>,
    /// `None` in a run on one machine.
    pub mesh: Option<(Arc<Mesh>, ClusterSettings)>,
}

struct MeshSender(Arc<Mesh>, Arc<HostJournal>);

impl RemoteHosts for MeshSender {
    fn send_frame(&self, host_index: usize, parts: Vec<Bytes>) {
        self.0.send_frame(host_index, parts);
    }

    fn sync_flushes(&self) {
        // The thread that commits the watermark sees the failure too, and ends the process.
        while self.1.sync_records().is_err() {
            thread::park();
        }
    }
}

/// Returns the settings of the `fast` clock on one machine.
pub fn create_switch_settings(
    config: &Config,
    scenario: &Scenario,
    table: Arc<ClockTable>,
    on_barrier: Box<dyn Fn() + Send + Sync>,
) -> Result<SwitchSettings> {
    Ok(SwitchSettings {
        window: Arc::new(create_window(config, scenario)),
        slot_duration: config.timing.slot_duration,
        is_paced: false,
        core_count: thread::available_parallelism()?.get(),
        mapping_capacity: slotsim_switch::get_mapping_capacity(config),
        host_index: 0,
        table,
        on_barrier,
    })
}

fn create_window(config: &Config, scenario: &Scenario) -> Window {
    let topology = scenario.get_topology();
    Window::new(iter_nodes(config).map(|node| topology.get_lookahead(node)).collect())
}

impl ProtocolClock {
    /// Returns `None` for a run on the wall clock.
    pub fn start(
        (config, scenario, plan): (&Config, &Scenario, &Plan),
        (host_index, process_id): (usize, u64),
        cluster: Option<&ClusterSettings>,
        on_barrier: Box<dyn Fn() + Send + Sync>,
    ) -> Result<Option<ProtocolClock>> {
        if plan.clock == ClockMode::Wall {
            return Ok(None);
        }
        let table = Arc::new(plan.clock_table_path.as_deref().map_or_else(ClockTable::create, ClockTable::open)?);
        let mut settings = create_switch_settings(config, scenario, table.clone(), on_barrier)?;
        (settings.is_paced, settings.host_index) = (plan.clock == ClockMode::Paced, host_index);
        if cluster.is_some() {
            settings.window = Arc::new(create_window(config, scenario).without_steps());
        }
        let journal = Arc::new(HostJournal::create(config.get_node_count())?);
        let receiver = Arc::new(OnceLock::<Arc<Switch>>::new());
        let start_mesh = |cluster: &ClusterSettings| {
            let receiver = receiver.clone();
            let mesh = Mesh::start(cluster.key, host_index, process_id, move |peer, frame| {
                receiver.wait().handle_frame(peer, frame)
            });
            mesh.map(|mesh| (mesh, cluster.clone()))
        };
        let mesh = cluster.map(start_mesh).transpose()?;
        let switch = Switch::start(
            settings,
            mesh.as_ref().map(|(mesh, _)| Box::new(MeshSender(mesh.clone(), journal.clone())) as _),
        )?;
        receiver.get_or_init(|| switch.clone());
        Ok(Some(ProtocolClock { table, switch, journal, mesh }))
    }

    /// Returns the time before which every node has finished its inputs. Unlike that of the table, a replay lowers it.
    pub fn get_watermark(&self) -> ProtocolTime {
        self.switch.read_scheduler(|scheduler| scheduler.get_watermark())
    }

    /// Connects host `host_index` to the other members, and refuses every other process from now on.
    pub fn connect_members(&self, members: &BTreeMap<usize, u64>, host_index: usize) {
        let Some((mesh, cluster)) = &self.mesh else { return };
        let create_peer = |(index, address)| {
            let &process_id = members.get(&index).filter(|_| index != host_index)?;
            Some(Peer { address, process_id })
        };
        mesh.set_peers(&cluster.list_host_addresses().into_iter().enumerate().map(create_peer).collect::<Vec<_>>());
    }
}
