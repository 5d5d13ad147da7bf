use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::ensure;
use slotsim_channel::{Client, MAX_HANDSHAKE_COUNT, Mesh, ServiceKey, serve_requests};

use crate::proxy::Proxy;

/// Starts a service that repeats a string, and returns the count of the requests that it has handled.
fn start_service(key: ServiceKey) -> (SocketAddr, Arc<AtomicU32>) {
    let (listener, request_count) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicU32::new(0)));
    let result = (listener.local_addr().unwrap(), request_count.clone());
    serve_requests(listener, key, None, move |text: String| {
        request_count.fetch_add(1, Ordering::SeqCst);
        ensure!(!text.is_empty(), "empty text");
        Ok(borsh::to_vec(&text.repeat(2))?)
    });
    result
}

#[test]
fn answers_only_clients_with_the_key() {
    let key = ServiceKey::generate().unwrap();
    let (address, request_count) = start_service(key);
    let error = Client::new(address, ServiceKey::generate().unwrap()).send_request::<String>(&"a").unwrap_err();
    assert!(format!("{error:#}").contains("does not have this run's service key"), "{error:#}");
    assert_eq!(request_count.load(Ordering::SeqCst), 0);

    let mut client = Client::new(address, key);
    assert_eq!(client.send_request::<String>(&"").unwrap_err().to_string(), "empty text");
    assert_eq!(client.send_request::<String>(&"a".repeat(500_000)).unwrap(), "a".repeat(1_000_000));
    assert_eq!(request_count.load(Ordering::SeqCst), 2);
}

#[test]
fn encrypts_messages() {
    let key = ServiceKey::generate().unwrap();
    let proxy = Proxy::start(start_service(key).0);
    Client::new(proxy.address, key).send_request::<String>(&"plaintext".repeat(1000)).unwrap();
    let forwarded_bytes = &proxy.state.lock().forwarded_bytes;
    assert!(forwarded_bytes.len() > 27_000);
    assert!(!forwarded_bytes.windows(9).any(|window| window == b"plaintext"));
}

#[test]
fn connections_without_a_handshake_are_bounded_and_keep_no_client_out() {
    for greeting in [&b""[..], b"slothst\x04", b"slotmsh\x03"] {
        let (listener, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), ServiceKey::generate().unwrap());
        let (address, mesh) = (listener.local_addr().unwrap(), Mesh::start(key, 0, 0, |_, _| {}).unwrap());
        serve_requests(listener, key, Some(mesh), |_: u8| Ok(Vec::new()));
        let mut connected_client = Client::new(address, key);
        connected_client.send_request::<()>(&0u8).unwrap();
        let mut sockets = Vec::new();
        while sockets.len() < 2 * MAX_HANDSHAKE_COUNT {
            sockets.push(TcpStream::connect(address).unwrap());
            sockets.last().unwrap().write_all(greeting).unwrap();
            // The answer also shows that the service has accepted every earlier connection.
            if sockets.len().is_multiple_of(32) {
                Client::new(address, key).send_request::<()>(&0u8).unwrap();
            }
        }
        sockets.retain_mut(|socket| {
            socket.set_nonblocking(true).unwrap();
            socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        });
        assert!(sockets.len() <= MAX_HANDSHAKE_COUNT, "{} connections are open", sockets.len());
        connected_client.send_request::<()>(&0u8).unwrap();
    }
}
