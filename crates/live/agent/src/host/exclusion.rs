//! Tells a waiting host that a restore has discarded its join, because no coordinator contacts such a host.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, mpsc};
use std::thread::{self, sleep};
use std::time::Duration;

use parking_lot::Mutex;
use slotsim_control::bundle::ClusterSettings;
use slotsim_control::plan::Plan;
use slotsim_supervisor::HostIndex;

use super::join::create_join_request;
use crate::messages::{JoinResponse, Json};
use crate::requests::call_hosts;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The error of a host whose join is not in the run's log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Exclusion;

impl fmt::Display for Exclusion {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(
            "the run was restored from a copy that precedes the join of this host; run `slotsim host --join` to add this \
             machine as a new host",
        )
    }
}

impl std::error::Error for Exclusion {}

/// Asks the other hosts whether the run's log lacks host `host_index` of `cluster`. The answer of a host counts only if the
/// members of its generation answer as admitted hosts too, because it may itself have been cut off from the run.
pub fn find_exclusion(cluster: &ClusterSettings, host_index: HostIndex) -> Option<Exclusion> {
    let (request, initial_count) = (create_join_request(None, None).ok()?, cluster.host_addresses.len());
    let responses = call_hosts(cluster, |mut client| client.send_request::<Json<JoinResponse>>(&request).ok()?.0.ok());
    let responses = responses.into_iter().enumerate().filter_map(|(index, response)| Some((index, response?)));
    let admitted_hosts = BTreeMap::from_iter(responses.filter(|(_, (_, _, members))| !members.is_empty()));
    let own_hosts = cluster.list_joined_hosts();
    let is_excluded = admitted_hosts.values().all(|(joined_hosts, _, members)| {
        // `cluster` has no address of a later host.
        let known_count = initial_count + own_hosts.iter().zip(joined_hosts).take_while(|(own, it)| own == it).count();
        host_index >= known_count
            && members.iter().all(|index| *index >= known_count || admitted_hosts.contains_key(index))
    });
    (is_excluded && !admitted_hosts.is_empty()).then_some(Exclusion)
}

/// Repeats [`find_exclusion`] until `plan` is from a coordinator, and sends the first result.
pub fn watch_exclusion(
    cluster: &ClusterSettings,
    host_index: HostIndex,
    plan: &Arc<Mutex<Plan>>,
) -> mpsc::Receiver<Exclusion> {
    let ((sender, receiver), cluster, plan) = (mpsc::channel(), cluster.clone(), plan.clone());
    thread::spawn(move || {
        loop {
            sleep(POLL_INTERVAL);
            if host_index < cluster.host_addresses.len() || plan.lock().coordinator_id != 0 {
                return;
            } else if let Some(exclusion) = find_exclusion(&cluster, host_index) {
                _ = sender.send(exclusion);
                return;
            }
        }
    });
    receiver
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use slotsim_channel::{ServiceKey, serve_requests};
    use slotsim_supervisor::JoinedHost;

    use super::*;
    use crate::messages::Request;

    /// The ids of the joined hosts, the lost hosts and the members.
    type Answer = (&'static [u64], &'static [HostIndex], &'static [HostIndex]);

    /// Returns the result for host 2, which has joined with id 7, if hosts 0 and 1 give `answers`.
    fn find_exclusion_of_joined_host(answers: [Answer; 2]) -> Option<Exclusion> {
        let key = ServiceKey::generate().unwrap();
        let start_service = |(ids, lost_hosts, members): Answer| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap();
            let hosts = ids.iter().map(|&id| JoinedHost { id, name: String::new(), address }).collect();
            let response = Json(JoinResponse::Ok((hosts, lost_hosts.to_vec(), members.to_vec())));
            serve_requests(listener, key, None, move |_: Request| Ok(borsh::to_vec(&response)?));
            address
        };
        let addresses = answers.map(start_service);
        let cluster = ClusterSettings::new(key, addresses[0], addresses.to_vec());
        cluster.learn_hosts(&[JoinedHost { id: 7, name: String::new(), address: start_service((&[7], &[], &[])) }]);
        find_exclusion(&cluster, 2)
    }

    #[test]
    fn host_is_excluded_if_a_whole_generation_lacks_its_join() {
        let answers: [Answer; 2] = [(&[], &[], &[0, 1]), (&[8], &[], &[0, 1, 2])];
        for answer in answers {
            assert_eq!(find_exclusion_of_joined_host([answer; 2]), Some(Exclusion), "{answer:?}");
        }
    }

    #[test]
    fn host_waits_while_it_may_be_a_member() {
        let (unadmitted, without_join): (Answer, Answer) = ((&[], &[], &[]), (&[], &[], &[0, 1]));
        let cases: [[Answer; 2]; 5] = [
            [unadmitted; 2],
            [without_join, unadmitted],
            [without_join, (&[7], &[], &[0, 1])],
            [(&[7], &[], &[0, 1]); 2],
            [(&[7], &[], &[0, 1, 2]); 2],
        ];
        for answers in cases {
            assert_eq!(find_exclusion_of_joined_host(answers), None, "{answers:?}");
        }
    }
}
