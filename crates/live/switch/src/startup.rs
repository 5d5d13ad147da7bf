//! Creates a switch and starts its threads.

use crate::bridge::HostBridge;
use crate::frame_sender::{RemoteHosts, start_frame_sender};
use crate::switch::{Port, State, Switch, SwitchFigures, SwitchSettings};
use crate::worker::{WAKE_TOKEN, run_worker};
use parking_lot::Mutex;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use slotsim_clock::Scheduler;
use slotsim_mapping::SharedMapping;
use std::sync::{Arc, mpsc};
use std::{io, thread};

/// More nodes than cores have a grant, so that a core has work while the switch prepares the next one. With still
/// more, each grant would end at an earlier horizon, and more grants would be needed.
const RUNNING_NODES_PER_CORE: usize = 2;
const CORES_PER_WORKER: usize = 4;

/// Returns the number of threads that serve the nodes' sockets.
pub fn count_workers(core_count: usize) -> usize {
    core_count.div_ceil(CORES_PER_WORKER)
}

impl Switch {
    /// The clock stands still until [`Switch::begin_generation`].
    pub fn start(settings: SwitchSettings, remote_hosts: Option<Box<dyn RemoteHosts>>) -> io::Result<Arc<Switch>> {
        let (poller, waker) = (epoll::create(CreateFlags::CLOEXEC)?, eventfd(0, EventfdFlags::CLOEXEC)?);
        epoll::add(&poller, &waker, EventData::new_u64(WAKE_TOKEN), EventFlags::IN | EventFlags::ET)?;
        let (node_count, core_count) = (settings.window.get_node_count(), settings.core_count);
        let (sender, events) = mpsc::channel();
        let switch = Arc::new(Switch {
            state: Mutex::new(State {
                scheduler: Scheduler::new(settings.window.clone(), RUNNING_NODES_PER_CORE * core_count),
                generation: None,
                node_hosts: Arc::default(),
                outbox: Vec::new(),
                reports: vec![None; node_count],
                unverified_saves: Default::default(),
                pace: None,
                figures: SwitchFigures::default(),
                rewind_count: 0,
                has_incomplete_packets: false,
            }),
            ports: (0..node_count).map(|_| Port::default()).collect(),
            mapping: (settings.mapping_capacity > 0)
                .then(|| SharedMapping::create(settings.mapping_capacity))
                .transpose()?,
            bridge: remote_hosts.is_some().then_some(sender),
            settings,
            poller,
            waker,
        });
        for index in 0..count_workers(core_count) {
            let switch = switch.clone();
            thread::Builder::new().name("switch".into()).spawn(move || run_worker(&switch, index == 0))?;
        }
        if let Some(remote_hosts) = remote_hosts {
            let bridge = HostBridge::new(switch.clone(), start_frame_sender(remote_hosts)?);
            thread::Builder::new().name("bridge".into()).spawn(move || bridge.run_to_end(&events))?;
        }
        Ok(switch)
    }
}
