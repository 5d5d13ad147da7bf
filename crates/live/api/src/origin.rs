//! Keeps a web page in the user's browser from submitting transfers.

use crate::error::{ApiError, ApiResult, ErrorCode};
use axum::http::{HeaderMap, header, uri::Authority};
use std::net::IpAddr;

/// Fails if a browser sent the request for a page of another origin, or if the body has a type other than JSON.
///
/// Browsers add `Origin` to every POST. A request without it, or without `Content-Type`, is from another client.
pub(crate) fn check_post_headers(headers: &HeaderMap) -> ApiResult<()> {
    if let Some(origin) = headers.get(header::ORIGIN).filter(|origin| !is_own_origin(origin.as_bytes(), headers)) {
        let message = format!("Origin is {origin:?}; the node accepts no POST from a page of another origin");
        return Err(ApiError::new(ErrorCode::ForeignOrigin, message));
    }
    if let Some(content_type) = headers.get(header::CONTENT_TYPE).filter(|value| !is_json(value.as_bytes())) {
        let message = format!("Content-Type is {content_type:?}; expected application/json");
        return Err(ApiError::new(ErrorCode::UnsupportedMediaType, message));
    }
    Ok(())
}

/// A domain name does not count even if it equals `Host`, because its owner can point it at the node (DNS rebinding).
fn is_own_origin(origin: &[u8], headers: &HeaderMap) -> bool {
    let is_address = |host: &str| host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok();
    headers.get(header::HOST).is_some_and(|host| {
        origin.strip_prefix(b"http://") == Some(host.as_bytes())
            && Authority::try_from(host.as_bytes()).is_ok_and(|authority| is_address(authority.host()))
    })
}

fn is_json(content_type: &[u8]) -> bool {
    let media_type = content_type.split(|&byte| byte == b';').next().unwrap_or_default();
    media_type.trim_ascii().eq_ignore_ascii_case(b"application/json")
}
