//! Carries the reports of the protocol clock to the other hosts' services.

use std::sync::mpsc::{self, Sender};
use std::{io, thread};

use slotsim_channel::Client;
use slotsim_clock::ClockReport;

use super::bundle::ClusterSettings;
use super::messages::Request;

/// One queue and one thread for each host, so that a host that does not answer delays no other's reports.
pub struct ClockLinks(Vec<Sender<ClockReport>>);

impl ClockLinks {
    pub fn open(cluster: &ClusterSettings, attempt: u32) -> io::Result<ClockLinks> {
        let open_link = |&address| {
            let (mut client, (sender, reports)) = (Client::new(address, cluster.key), mpsc::channel());
            thread::Builder::new().name("clock-link".into()).spawn(move || {
                for report in &reports {
                    // The exchange repeats what it needs, so reports that have waited for a failure are dropped.
                    if client.send_request::<()>(&Request::Clock { attempt, report }).is_err() {
                        reports.try_iter().for_each(drop);
                    }
                }
            })?;
            Ok(sender)
        };
        cluster.host_addresses.iter().map(open_link).collect::<io::Result<_>>().map(ClockLinks)
    }

    pub fn send_report(&self, host_index: usize, report: ClockReport) {
        self.0[host_index].send(report).expect("a link's thread outlives its sender");
    }
}
