//! Saves and loads the machines of one worker, each with its pending events.

use super::{Worker, engine::WorkerEngine};
use crate::{archive::SharedChain, disk::DiskContents, queue::EventKey};
use slotsim_machine::{Engine, EventKind, FaultCalendar, Machine, QueuedEvent, fill_input};
use slotsim_state::{LoadResult, Loader, Saver, Section};
use slotsim_types::ProtocolTime;

type MachineState = (Machine<DiskContents>, Vec<QueuedEvent>);

impl Worker<'_> {
    /// Returns for each machine the keys of its events in order, without those that the fault calendar queues again.
    pub fn list_event_keys(&self) -> Vec<Vec<EventKey>> {
        // Between slots, the ignored fields are constants, caches, empty buffers, or saved once for all workers.
        let Worker { machines, engine, setup: _, window_lengths: _, replicas: _, event_count: _ } = self;
        let WorkerEngine {
            schedule,
            outboxes,
            setup: _,
            locations: _,
            index: _,
            current_key: _,
            outputs: _,
            calendar: _,
            chain: _,
            collector: _,
            observer: _,
            sent_counts: _,
            send_count: _,
        } = engine;
        assert!(outboxes.iter().all(|outbox| outbox.keys.is_empty()), "`outboxes` must be delivered before a save");
        let mut keys = vec![Vec::new(); machines.len()];
        for key in schedule.queue.iter_keys().filter(|key| schedule.peek_event(key).kind != EventKind::Fault) {
            keys[key.node_index as usize].push(*key);
        }
        keys.iter_mut().for_each(|keys| keys.sort_unstable());
        keys
    }

    /// Encodes a [`MachineState`]. `keys` is the machine's part of [`Worker::list_event_keys`].
    pub fn save_machine(&self, node_index: usize, keys: &[EventKey], saver: &mut Saver) -> Section {
        saver.create_section_with(|saver| {
            saver.save_value(&self.machines[node_index]);
            saver.save_value(&keys.len());
            for key in keys {
                saver.save_value(&(key.time, key.order));
                saver.save_value(self.engine.schedule.peek_event(key));
            }
        })
    }

    /// Gives a new worker the machines that were saved at `time`. `calendar` holds the actions from then on.
    pub fn load_machines<'s>(
        &mut self,
        loader: &mut Loader,
        sections: impl Iterator<Item = &'s Section>,
        chain: SharedChain,
        calendar: FaultCalendar,
        time: ProtocolTime,
    ) -> LoadResult<()> {
        (*self.engine.chain.lock(), self.engine.calendar) = (chain, calendar);
        for (section, node_index) in sections.zip(0..) {
            let (mut machine, events): MachineState = loader.load_section(section)?;
            machine.update_trace_offset();
            self.machines.push(machine);
            for QueuedEvent { time, order, event } in events {
                fill_input(self.engine.schedule.push(time, order, node_index, event.kind), event.input);
            }
        }
        self.engine.load_fault_actions(time);
        Ok(())
    }

    /// Makes `chain` valid for this worker's disks too, by extending it and by adding to the disks where they differ from it.
    pub fn merge_chain_into(&mut self, chain: &mut SharedChain) {
        let mut archives: Vec<_> = self.machines.iter_mut().map(|machine| &mut machine.disk.contents.archive).collect();
        self.engine.chain.lock().merge_into(chain, &mut archives);
    }
}
