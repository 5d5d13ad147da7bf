//! Requests from the coordinator to the agent of one machine, over an abstract Unix socket. Both ends require the same user.

use std::io::{Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::thread;

use anyhow::{Context, Result, ensure};
use slotsim_supervisor::TICK_INTERVAL;

use crate::transport::Caller;

/// Answers requests until the process ends.
pub(crate) fn serve_requests(
    name: &str,
    answer_request: impl Fn(&[u8]) -> Result<Vec<u8>> + Clone + Send + 'static,
) -> Result<()> {
    let listener = UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)
        .with_context(|| format!("cannot listen on the socket {name}"))?;
    let serve_connection = move |mut stream: UnixStream| -> Result<()> {
        check_peer_user(&stream)?;
        loop {
            let response = answer_request(&read_frame(&mut stream)?)?;
            write_frame(&mut stream, &response)?;
        }
    };
    thread::spawn(move || {
        for stream in listener.incoming() {
            let serve_connection = serve_connection.clone();
            match stream {
                Ok(stream) => drop(thread::spawn(move || serve_connection(stream))),
                Err(_) => thread::sleep(TICK_INTERVAL),
            }
        }
    });
    Ok(())
}

/// Returns a caller that connects on demand, and again after a failure.
pub(crate) fn create_caller(name: String) -> Caller {
    let open_stream = move || -> Result<UnixStream> {
        let stream = UnixStream::connect_addr(&SocketAddr::from_abstract_name(&name)?)?;
        check_peer_user(&stream).map(|()| stream)
    };
    let mut idle_stream = None;
    Box::new(move |request| {
        let mut stream = idle_stream.take().map_or_else(&open_stream, Ok)?;
        write_frame(&mut stream, &request)?;
        read_frame(&mut stream).inspect(|_| idle_stream = Some(stream))
    })
}

fn check_peer_user(stream: &UnixStream) -> Result<()> {
    let user = rustix::net::sockopt::socket_peercred(stream)?.uid;
    ensure!(user == rustix::process::geteuid(), "the socket's peer belongs to user {}", user.as_raw());
    Ok(())
}

fn write_frame(stream: &mut UnixStream, body: &[u8]) -> Result<()> {
    Ok(stream.write_all(&[&u32::try_from(body.len())?.to_le_bytes(), body].concat())?)
}

fn read_frame(stream: &mut UnixStream) -> Result<Vec<u8>> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut body = vec![0; u32::from_le_bytes(length) as usize];
    stream.read_exact(&mut body)?;
    Ok(body)
}
