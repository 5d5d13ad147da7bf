//! The rounds of several hosts, with messages that arrive in any order.

use slotsim_clock::{Batch, Minima, Rounds};
use slotsim_types::{Blob, Nanos, ProtocolTime, derive_index};

fn create_minima(time: ProtocolTime) -> Minima {
    Minima { next_time: time, send_time: time, active_send_time: time }
}

fn create_batch(sender: usize, host_index: usize) -> Batch {
    Batch { host_index, content: Blob(vec![sender as u8].into()) }
}

/// Returns the number of messages.
fn deliver_messages(hosts: &mut [Rounds], seed: u64) -> u64 {
    let (mut messages, mut message_count) = (Vec::from_iter(hosts.iter_mut().flat_map(Rounds::take_messages)), 0);
    while !messages.is_empty() {
        let (index, message) = messages.swap_remove(derive_index(seed, "order", &[message_count], messages.len()));
        hosts[index].handle_message(message);
        messages.extend(hosts[index].take_messages());
        message_count += 1;
    }
    message_count
}

/// Runs a round in which the first `sender_count` hosts send a batch to every host. Returns the number of messages.
fn run_round(hosts: &mut [Rounds], sender_count: usize) -> u64 {
    let (round, host_count, mut message_count) = (hosts[0].get_round(), hosts.len(), 0);
    let time = ProtocolTime::from_nanos(1000 * round as Nanos);
    for offset in 0..host_count {
        assert!(hosts.iter_mut().all(|host| host.take_result().is_none()));
        let sender = (offset + round as usize) % host_count;
        let batches = (0..host_count).filter(|_| sender < sender_count).map(|index| create_batch(sender, index));
        hosts[sender].report_minima(create_minima(time + sender as Nanos), time + offset as Nanos, batches.collect());
        message_count += deliver_messages(hosts, round);
    }
    for (index, host) in hosts.iter_mut().enumerate() {
        let mut result = host.take_result().unwrap();
        result.batches.sort_by_key(|batch| batch.content.0[0]);
        assert_eq!((result.minima, result.limit), (create_minima(time), time));
        assert_eq!(result.batches, Vec::from_iter((0..sender_count).map(|sender| create_batch(sender, index))));
    }
    message_count
}

fn create_hosts(host_count: usize, group_count: usize) -> Vec<Rounds> {
    (0..host_count).map(|index| Rounds::new((0..host_count).collect(), index, group_count)).collect()
}

#[test]
fn result_covers_every_host_and_holds_each_batch_once() {
    for (host_count, group_count) in [(2, 2), (7, 1), (7, 3), (7, 7), (17, 4), (23, 4)] {
        let mut hosts = create_hosts(host_count, group_count);
        for round in 0..20 {
            run_round(&mut hosts, derive_index(round, "senders", &[], host_count + 1));
        }
    }
}

#[test]
fn message_count_follows_the_traffic_and_stays_far_below_all_pairs() {
    let mut hosts = create_hosts(100, 10);
    assert_eq!([100, 100, 0, 0].map(|sender_count| run_round(&mut hosts, sender_count)), [270, 1800, 1800, 270]);
}
