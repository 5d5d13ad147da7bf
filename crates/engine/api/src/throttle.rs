//! Keeps the requests of an expensive route from occupying the server's only thread.

use axum::{
    body::{Body, HttpBody},
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use futures_util::{StreamExt, stream};
use std::sync::Arc;
use tokio::sync::Mutex;

/// Admits one waiter, in order, in each iteration of the scheduler.
#[derive(Clone, Default)]
pub(crate) struct Throttle(Arc<Mutex<()>>);

impl Throttle {
    async fn wait_for_admission(&self) {
        let _guard = self.0.lock().await;
        tokio::task::yield_now().await;
    }
}

/// Passes the handler, and each part of a streamed body, through `throttle`.
pub(crate) async fn throttle_request(State(throttle): State<Throttle>, request: Request, next: Next) -> Response {
    throttle.wait_for_admission().await;
    next.run(request).await.map(|body| {
        if body.size_hint().exact().is_some() {
            return body;
        }
        Body::from_stream(stream::unfold((throttle, body.into_data_stream()), async |(throttle, mut parts)| {
            throttle.wait_for_admission().await;
            Some((parts.next().await?, (throttle, parts)))
        }))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn other_task_runs_between_throttled_requests() {
        let requests: Vec<_> = std::iter::repeat_n(Throttle::default(), 1000)
            .map(|throttle| tokio::spawn(async move { throttle.wait_for_admission().await }))
            .collect();
        let other_task = tokio::spawn(async move {
            for _ in 0..10 {
                tokio::task::yield_now().await;
            }
            requests.iter().filter(|request| request.is_finished()).count()
        });
        assert!((1..=50).contains(&other_task.await.unwrap()));
    }
}
