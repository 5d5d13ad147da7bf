//! Accepts connections and bounds what each can hold.

use crate::{
    client_socket::ClientSocket,
    descriptors::{MAX_REJECTED_CONNECTIONS, get_descriptor_shares},
    error::{ApiError, ErrorCode},
    events,
    handle::{ApiHandle, ApiOptions, Shared},
    routes::create_router,
    shard_fetcher::run_shard_fetcher,
    shard_service::{self, serve_shards},
    submissions::{MAX_BATCH_SIZE, commit_submissions, follow_saved_slots},
};
use axum::{
    Router,
    http::header::CONTENT_TYPE,
    middleware::map_response,
    response::{IntoResponse, Response},
    routing::get,
};
use hyper::{
    body::Incoming,
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use socket2::SockRef;
use std::{
    io,
    pin::pin,
    sync::{Arc, LazyLock, atomic::Ordering},
    thread,
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Notify, Semaphore, mpsc, oneshot},
};

const MAX_CONNECTIONS: u64 = 1280;
const REJECTED_HEADER_TIMEOUT: Duration = Duration::from_secs(1);
/// Time for the head of a request. It also closes idle connections.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel closes a connection whose client accepts no data for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The same for at most half of the connections. A client's kernel accepts no data until its receive buffer of 128 KiB or more
/// is nearly empty, so until then a slow reader cannot be told from a stalled one.
const LONG_STALL_TIMEOUT: Duration = Duration::from_secs(600);
/// Bounds the head of a request, and the response bytes queued in the process.
const MAX_BUFFER_BYTES: usize = 16_384;
const SEND_BUFFER_BYTES: usize = 131_072;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves the API on `listener` from a new thread, until the handle is dropped.
pub fn start_server(listener: std::net::TcpListener, options: ApiOptions) -> io::Result<ApiHandle> {
    // Accepted sockets inherit these options.
    let socket = SockRef::from(&listener);
    socket.set_nonblocking(true)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_user_timeout(Some(STALL_TIMEOUT))?;
    socket.set_send_buffer_size(SEND_BUFFER_BYTES)?;
    socket.listen(MAX_CONNECTIONS as i32)?;

    let runtime = create_runtime()?;
    let listener = {
        let _guard = runtime.enter();
        TcpListener::from_std(listener)?
    };
    let (job_sender, jobs) = mpsc::unbounded_channel();
    let (submission_sender, submissions) = mpsc::channel(MAX_BATCH_SIZE);
    let shared = Arc::new(Shared::new(options, job_sender, submission_sender));
    if shared.options.config.is_builder(shared.options.node) {
        runtime.spawn(commit_submissions(shared.clone(), submissions));
        runtime.spawn(follow_saved_slots(shared.clone()));
    }
    runtime.spawn(run_shard_fetcher(shared.clone(), jobs));
    let (stop_sender, stop_receiver) = oneshot::channel();
    let server = accept_connections(listener, shared.clone());
    thread::Builder::new().name("api".into()).spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                () = server => {}
                _ = stop_receiver => {}
            }
        })
    })?;
    Ok(ApiHandle { shared, _stop_sender: stop_sender })
}

/// Tasks that the node's thread has woken alternate with the others. By default only one runs for every 31 polls, so that the
/// node's answer to a retrieval could time out behind its subscribers.
fn create_runtime() -> io::Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().global_queue_interval(2).enable_all().build()
}

async fn accept_connections(listener: TcpListener, shared: Arc<Shared>) {
    let connection_limit =
        MAX_CONNECTIONS.min(get_descriptor_shares(&shared.options.config).client_connections) as usize;
    let socket_permits = Arc::new(Semaphore::new(connection_limit + MAX_REJECTED_CONNECTIONS));
    // Most nodes never have a client, and so never build the router.
    let router_state = shared.clone();
    let router = Arc::new(LazyLock::new(move || add_chain_header(create_router(router_state.clone()), &router_state)));
    loop {
        let permit = socket_permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let (router, shared) = (router.clone(), shared.clone());
        if shared.connection_count.load(Ordering::Relaxed) < connection_limit {
            if shared.connection_count.fetch_add(1, Ordering::Relaxed) < connection_limit / 2 {
                // After a failure the socket keeps the listener's timeout.
                let _ = SockRef::from(&stream).set_tcp_user_timeout(Some(LONG_STALL_TIMEOUT));
            }
            tokio::spawn(async move {
                serve_connection(stream, &shared, || Router::clone(&router), HEADER_TIMEOUT, true).await;
                shared.connection_count.fetch_sub(1, Ordering::Relaxed);
                drop(permit);
            });
        } else {
            tokio::spawn(async move {
                let get_router = || create_rejecting_router(&shared, connection_limit);
                serve_connection(stream, &shared, get_router, REJECTED_HEADER_TIMEOUT, false).await;
                drop(permit);
            });
        }
    }
}

fn create_rejecting_router(shared: &Shared, connection_limit: usize) -> Router {
    shared.counters.rejected_connections.inc();
    let message = format!("the node has reached its limit of {connection_limit} connections");
    let error = ApiError::new(ErrorCode::Overloaded, message);
    let router = Router::new().route(events::PATH, get(events::create_failed_stream(&error))).fallback(error);
    add_chain_header(router, shared)
}

/// Names the chain in every response, so that a client notices when another run has taken the port.
fn add_chain_header(router: Router, shared: &Shared) -> Router {
    let headers = [("slotsim-chain-id", shared.options.config.chain_id.to_string())];
    router.layer(map_response(move |response: Response| std::future::ready((headers.clone(), response))))
}

/// Returns, and so cancels the request in progress, once the client has disconnected.
///
/// A request for a shard needs no router, so clients that hold every connection cannot keep shards from other nodes.
async fn serve_connection(
    mut stream: TcpStream,
    shared: &Shared,
    get_router: impl Fn() -> Router,
    header_timeout: Duration,
    is_persistent: bool,
) {
    let (read_half, write_half) = stream.split();
    let (socket, subscription) = (&ClientSocket::new(write_half.as_ref()), &Notify::new());
    let get_router = &get_router;
    let handle_request = |request: hyper::Request<Incoming>| async move {
        shared.is_paused.subscribe().wait_for(|is_paused| !is_paused).await.expect("`shared` holds the sender");
        if let Some(encoded_names) = request.uri().path().strip_prefix(shard_service::PATH_PREFIX) {
            return Ok(serve_shards(shared, encoded_names));
        }
        // The response to HEAD has the headers of an event stream, but ends with them.
        let has_body = request.method() != hyper::Method::HEAD;
        let mut handler = pin!(async {
            let response = TowerToHyperService::new(get_router()).call(request).await;
            shared.sync_journal().await.map_or_else(|error| Ok(error.into_response()), |()| response)
        });
        let response = tokio::select! {
            biased;
            response = &mut handler => response,
            () = socket.probe_client() => handler.await,
        };
        response.inspect(|response| {
            if has_body && response.headers().get(CONTENT_TYPE).is_some_and(|value| value == "text/event-stream") {
                subscription.notify_one();
            }
        })
    };
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(header_timeout)
        .max_buf_size(MAX_BUFFER_BYTES)
        .keep_alive(is_persistent)
        .half_close(true)
        .serve_connection(TokioIo::new(tokio::io::join(read_half, socket)), service_fn(handle_request));
    // An idle event stream writes too rarely to free the connection of a subscriber that has left.
    let wait_for_unsubscription = async {
        subscription.notified().await;
        socket.wait_for_end_of_stream().await;
    };
    // An error concerns this client alone, and hyper has answered it where HTTP allows.
    let serve_requests = async {
        _ = connection.await;
        _ = socket.finish_stream().await;
    };
    tokio::select! {
        biased;
        () = serve_requests => {}
        () = socket.wait_for_reset() => {}
        () = wait_for_unsubscription => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::Poll;

    #[test]
    fn busy_task_runs_once_for_each_task_that_another_thread_has_scheduled() {
        let runtime = create_runtime().unwrap();
        let subscribers: Vec<_> = (0..1000).map(|_| runtime.spawn(async {})).collect();
        let mut poll_count = 0;
        let download = std::future::poll_fn(move |context| {
            poll_count += 1;
            context.waker().wake_by_ref();
            if subscribers[999].is_finished() { Poll::Ready(poll_count) } else { Poll::Pending }
        });
        let poll_count = runtime.block_on(async { tokio::spawn(download).await.unwrap() });
        assert!((900..=1100).contains(&poll_count), "{poll_count}");
    }
}
