//! Finds the unplanned failures on the wall clock that end no process.

use std::time::Duration;

use slotsim_control::host_state::Disturbance;
use slotsim_results::FailureKind;
use slotsim_types::{Nanos, ProtocolTime};

use super::Agent;

/// A link that carries no heartbeat for longer has lost messages.
const MAX_HEARTBEAT_GAP: Duration = Duration::from_millis(200);
/// A shorter silence cannot make a retrieval fail, so it must excuse none.
const MIN_CUT_DURATION: Duration = Duration::from_secs(1);

/// A running agent reports every second.
const MAX_REPORT_GAP: Duration = Duration::from_secs(2);

impl Agent {
    fn record_disturbance(&mut self, time: ProtocolTime, kind: FailureKind) {
        self.is_report_due |= self.state.first_disturbance.is_none();
        self.state.first_disturbance.get_or_insert(Disturbance { time: time.max(ProtocolTime::ZERO), kind });
    }

    /// Lists the nodes that are stopped without a `pause` fault.
    pub(super) fn update_stopped_nodes(&mut self) {
        let Some(now) =
            self.get_running_time().filter(|&now| now >= ProtocolTime::ZERO && self.context.clock.is_none())
        else {
            return;
        };
        let nodes =
            Vec::from_iter(self.nodes.values().filter(|node| node.is_stopped_from_outside()).map(|node| node.id));
        // Ctrl-Z stops the agent together with its nodes, and a stopped agent applies no fault. Such a stop may have
        // begun just after the latest report.
        if self.nodes.values().any(|node| node.take_outside_continuation())
            || self.reported_at.elapsed() > MAX_REPORT_GAP
        {
            self.record_disturbance(self.state.time, FailureKind::NodeStopped);
        } else if !nodes.is_empty() {
            self.record_disturbance(now, FailureKind::NodeStopped);
        }
        self.is_report_due |= nodes != self.state.stopped_nodes;
        self.state.stopped_nodes = nodes;
    }

    pub(super) fn check_heartbeats(&mut self) {
        let Some((now, mesh)) =
            self.get_running_time().filter(|&now| now >= ProtocolTime::ZERO).zip(self.context.heartbeat_mesh.clone())
        else {
            return;
        };
        let mut silent_peers = Vec::new();
        for (peer, silence) in mesh.list_max_silences().into_iter().filter(|&(_, silence)| silence > MAX_HEARTBEAT_GAP)
        {
            self.record_disturbance(now - silence.as_nanos() as Nanos, FailureKind::MessageLoss);
            silent_peers.extend((silence > MIN_CUT_DURATION).then_some(peer));
        }

        self.is_report_due |= silent_peers != self.state.silent_peers;
        self.state.silent_peers = silent_peers;
    }
}
