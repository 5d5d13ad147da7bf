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

/// A smaller part, such as the event of a subscriber that is not behind, costs less than an iteration of the scheduler.
const MIN_THROTTLED_PART_BYTES: usize = 8000;

/// Admits one waiter, in order, in each iteration of the scheduler.
#[derive(Clone, Default)]
pub(crate) struct Throttle(Arc<Mutex<()>>);

impl Throttle {
    async fn wait_for_admission(&self) {
        let _guard = self.0.lock().await;
        tokio::task::yield_now().await;
    }
}

/// Passes the handler, and each part of a streamed body that follows no small one, through `throttle`.
pub(crate) async fn throttle_request(State(throttle): State<Throttle>, request: Request, next: Next) -> Response {
    throttle.wait_for_admission().await;
    next.run(request).await.map(
        |body| {
            if body.size_hint().exact().is_some() { body } else { throttle_parts(throttle, body) }
        },
    )
}

fn throttle_parts(throttle: Throttle, body: Body) -> Body {
    let state = (throttle, body.into_data_stream(), true);
    Body::from_stream(stream::unfold(state, async |(throttle, mut parts, is_throttled)| {
        if is_throttled {
            throttle.wait_for_admission().await;
        }
        let part = parts.next().await?;
        let is_large = part.as_ref().is_ok_and(|part| part.len() >= MIN_THROTTLED_PART_BYTES);
        Some((part, (throttle, parts, is_large)))
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[tokio::test]
    async fn only_a_part_after_a_large_one_waits_for_other_requests() {
        for (part_bytes, expected) in [(MIN_THROTTLED_PART_BYTES - 1, true), (MIN_THROTTLED_PART_BYTES, false)] {
            let body = Body::from_stream(stream::repeat(vec![0; part_bytes]).map(Ok::<Vec<u8>, String>));
            let throttle = Throttle::default();
            let mut parts = throttle_parts(throttle.clone(), body).into_data_stream();
            assert!(parts.next().await.is_some());
            let _other_request = throttle.0.lock().await;
            assert_eq!(parts.next().now_or_never().is_some(), expected);
        }
    }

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
