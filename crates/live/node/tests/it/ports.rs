//! This test has its own binary, because a concurrent test can take the ports that it releases.

use std::net::Ipv4Addr;

use slotsim_node::PortReservation;

#[test]
fn ports_can_be_reclaimed_only_after_their_release() {
    let reservation = PortReservation::reserve(Ipv4Addr::LOCALHOST.into(), 70).unwrap();
    let addresses = reservation.get_addresses().to_vec();
    assert!(PortReservation::reclaim(&addresses).is_none());
    drop(reservation);
    assert_eq!(PortReservation::reclaim(&addresses).unwrap().get_addresses(), addresses);
}
