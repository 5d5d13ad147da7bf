//! Tells a client that has disconnected from one that has only closed its sending side.
//!
//! Both end the stream. Only the first resets the connection when it receives data, so the first bytes of the response, which
//! do not depend on its status, are sent while the handler still runs.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::SockRef;
use std::{
    future::pending,
    io::{self, IoSlice},
    net::Shutdown,
    pin::Pin,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    io::{AsyncWrite, Interest},
    net::TcpStream,
};

const RESPONSE_PREFIX: &[u8] = b"HTTP/1.";
/// One byte of the prefix is sent in each interval, for a client or proxy that disconnects after it has read the previous one.
const PREFIX_BYTE_INTERVAL: Duration = Duration::from_secs(1);

/// The writing half of a connection.
pub(crate) struct ClientSocket<'a> {
    stream: &'a TcpStream,
    /// The bytes of the next response that have been sent in advance.
    sent_prefix_length: AtomicUsize,
    /// The writer may still buffer the end of the previous response.
    is_flush_pending: AtomicBool,
}

impl ClientSocket<'_> {
    pub fn new(stream: &TcpStream) -> ClientSocket<'_> {
        ClientSocket { stream, sent_prefix_length: 0.into(), is_flush_pending: false.into() }
    }

    /// Returns once the client sends nothing more. It never returns if unread bytes precede that.
    pub async fn wait_for_end_of_stream(&self) {
        if let Ok(1..) = self.stream.peek(&mut [0]).await {
            pending().await
        }
    }

    pub async fn wait_for_reset(&self) {
        let _ = self.stream.ready(Interest::ERROR).await;
    }

    /// Ends the stream once the kernel has sent every byte. It gives a closed socket less time than that socket's timeout.
    pub async fn finish_stream(&self) -> io::Result<()> {
        // The socket is then writable only while it has no unsent byte.
        SockRef::from(self.stream).set_tcp_notsent_lowat(1)?;
        let check_writability =
            || match poll(&mut [PollFd::new(self.stream, PollFlags::OUT)], Some(&Timespec::default()))? {
                0 => Err(io::ErrorKind::WouldBlock.into()),
                _ => Ok(()),
            };
        self.stream.async_io(Interest::WRITABLE, check_writability).await?;
        SockRef::from(self.stream).shutdown(Shutdown::Write)
    }

    /// Makes a client that has disconnected reset the connection. Call it only while a response is due and has not begun.
    pub async fn probe_client(&self) {
        self.wait_for_end_of_stream().await;
        while let Some(&byte) = RESPONSE_PREFIX.get(self.sent_prefix_length.load(Relaxed)) {
            // Pending bytes of the previous response have the same effect, and must come first.
            if !self.is_flush_pending.load(Relaxed) {
                self.sent_prefix_length.fetch_add(self.stream.try_write(&[byte]).unwrap_or(0), Relaxed);
            }
            tokio::time::sleep(PREFIX_BYTE_INTERVAL).await;
        }
    }
}

impl AsyncWrite for &ClientSocket<'_> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(self: Pin<&mut Self>, context: &mut Context, slices: &[IoSlice]) -> Poll<io::Result<usize>> {
        self.is_flush_pending.store(true, Relaxed);
        let skipped_length = self.sent_prefix_length.load(Relaxed).min(slices.iter().map(|slice| slice.len()).sum());
        if skipped_length > 0 {
            self.sent_prefix_length.fetch_sub(skipped_length, Relaxed);
            return Poll::Ready(Ok(skipped_length));
        }
        loop {
            ready!(self.stream.poll_write_ready(context))?;
            match self.stream.try_write_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _context: &mut Context) -> Poll<io::Result<()>> {
        self.is_flush_pending.store(false, Relaxed);
        Poll::Ready(Ok(()))
    }

    /// [`ClientSocket::finish_stream`] does that, also for a connection that has timed out.
    fn poll_shutdown(self: Pin<&mut Self>, _context: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
