//! The keeper's thread on one of several hosts: it runs the exchange of reports over the hosts' services.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use slotsim_clock::{ClockReport, Exchange, get_monotonic_time};
use slotsim_types::Config;

use super::agent::AgentEvent;
use super::clock::ProtocolClock;
use super::time_bound::TimeBound;
use crate::layout::Layout;
use crate::plan::Plan;
use crate::remote::{ClockLinks, ClusterSettings};

pub struct ClusterKeeper {
    pub clock: Arc<ProtocolClock>,
    pub reports: Receiver<ClockReport>,
    pub events: Sender<AgentEvent>,
}

impl ClusterKeeper {
    /// Starts the thread, and returns a flag that it sets once nodes may start. If the clock of `plan` has started, that
    /// is when a majority has answered. Otherwise the thread first waits for the agent to start the clock.
    ///
    /// The thread outlives the nodes, so that the other hosts do not take the end of the run for a failure.
    pub fn start_thread(
        self,
        cluster: &ClusterSettings,
        (layout, config): (&Layout, &Config),
        plan: &Plan,
    ) -> Result<Arc<AtomicBool>> {
        let ClusterKeeper { clock, reports, events } = self;
        let (is_late, validator_count) = (plan.genesis_unix_nanos.is_some(), config.validator_count as usize);
        let (links, failure_events) = (ClockLinks::open(cluster, plan.attempt)?, events.clone());
        let mut time_bound = TimeBound::start(layout.clone(), config.timing.slot_duration, move |error| {
            let _ = failure_events.send(AgentEvent::Failed(error.context("cannot store the clock's bound")));
        })?;
        let is_synchronized = Arc::new(AtomicBool::new(!is_late));
        let shared_flag = is_synchronized.clone();
        let run = move || {
            if !is_late {
                clock.start_signal.wait();
            }
            let table = &clock.table;
            let mut exchange =
                Exchange::new(table.clone(), clock.settings, validator_count, is_late, get_monotonic_time());
            let mut reported_barrier = None;
            loop {
                if clock.is_stopped() {
                    table.set_barrier(table.get_time() + 1);
                }
                let max_time = if exchange.is_synchronized() { time_bound.renew_bound(table.get_time()) } else { 0 };
                let delay = exchange.advance_clock(
                    get_monotonic_time(),
                    max_time,
                    |node| clock.wake_node(node),
                    // A host whose disk hangs falls silent, so that the others exclude it instead of waiting for good.
                    |host_index, report| {
                        if !time_bound.is_stalled() {
                            links.send_report(host_index, report)
                        }
                    },
                );
                shared_flag.store(exchange.is_synchronized(), Ordering::SeqCst);
                clock.report_reached_barrier(&mut reported_barrier, &events);
                let first_report = reports.recv_timeout(Duration::from_nanos(delay as u64));
                for report in first_report.into_iter().chain(reports.try_iter()) {
                    exchange.handle_report(report, get_monotonic_time());
                }
            }
        };
        thread::Builder::new().name("keeper".into()).spawn::<_, ()>(run)?;
        Ok(is_synchronized)
    }
}
