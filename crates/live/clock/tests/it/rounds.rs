//! The rounds of several hosts, with messages that arrive in any order.

use slotsim_clock::{Minima, Rounds};
use slotsim_types::{Nanos, ProtocolTime, derive_index};

const HOST_COUNT: usize = 7;

fn create_minima(time: Nanos) -> Minima {
    Minima { next_time: ProtocolTime::from_nanos(time), send_time: ProtocolTime::from_nanos(time) }
}

/// Returns the most messages that one host has sent.
fn deliver_messages(hosts: &mut [Rounds], seed: u64) -> usize {
    let (mut messages, mut sent_counts) = (Vec::new(), [0; HOST_COUNT]);
    for step in 0.. {
        for (host, count) in hosts.iter_mut().zip(&mut sent_counts) {
            messages.extend(host.take_messages().into_iter().inspect(|_| *count += 1));
        }
        if messages.is_empty() {
            break;
        }
        let (index, message) = messages.swap_remove(derive_index(seed, "order", &[step], messages.len()));
        hosts[index].handle_message(message);
    }
    sent_counts.into_iter().max().unwrap()
}

#[test]
fn result_covers_every_host_and_waits_for_the_batches_in_flight() {
    for (leader_count, expected_message_count) in [(1, 6), (3, 4), (HOST_COUNT, 6)] {
        let mut hosts: Vec<_> =
            (0..HOST_COUNT).map(|index| Rounds::new((0..HOST_COUNT).collect(), index, leader_count)).collect();
        for round in 0..20 {
            let time = 100 * round as Nanos;
            assert_eq!(hosts[2].record_sent_batch(5, create_minima(time)), round);
            hosts[1..]
                .iter_mut()
                .for_each(|host| host.report_minima(create_minima(time + 1), ProtocolTime::from_nanos(time + 9)));
            deliver_messages(&mut hosts, round);
            assert!(hosts.iter_mut().all(|host| host.take_result().is_none()));

            hosts[0].report_minima(Minima::NONE, ProtocolTime::from_nanos(time + 8));
            assert_eq!(deliver_messages(&mut hosts, round), expected_message_count);
            assert_eq!(hosts[5].take_result(), None);
            hosts[5].record_received_batch(round);
            for result in hosts.iter_mut().map(|host| host.take_result().unwrap()) {
                assert_eq!((result.minima, result.limit.as_nanos()), (create_minima(time), time + 8));
            }
        }
    }
}
