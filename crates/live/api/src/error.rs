//! Error responses, and extractors whose rejections are such responses.

use axum::{
    Json,
    extract::{
        FromRequestParts,
        rejection::{PathRejection, QueryRejection},
    },
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use utoipa::ToSchema;

/// The cause of an error. It determines the status code.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ErrorCode {
    InvalidRequest,
    ReservedSender,
    ForeignOrigin,
    NotFound,
    NotSaved,
    NotABuilder,
    MethodNotAllowed,
    RequestTimeout,
    NonceUsed,
    InsufficientBalance,
    EmptySlot,
    NoopSlot,
    PayloadExpired,
    BodyTooLarge,
    UnsupportedMediaType,
    RateLimited,
    NotReady,
    DiskError,
    PayloadUnavailable,
    PayloadTimeout,
    Overloaded,
    SequentialRunRequired,
}

impl ErrorCode {
    fn get_status_code(self) -> StatusCode {
        use ErrorCode::*;
        match self {
            InvalidRequest => StatusCode::BAD_REQUEST,
            ReservedSender | ForeignOrigin => StatusCode::FORBIDDEN,
            NotFound | NotSaved | NotABuilder => StatusCode::NOT_FOUND,
            MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            NonceUsed | InsufficientBalance => StatusCode::CONFLICT,
            EmptySlot | NoopSlot | PayloadExpired => StatusCode::GONE,
            BodyTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            UnsupportedMediaType => StatusCode::UNSUPPORTED_MEDIA_TYPE,
            SequentialRunRequired => StatusCode::NOT_IMPLEMENTED,
            RateLimited => StatusCode::TOO_MANY_REQUESTS,
            NotReady | DiskError | PayloadUnavailable | PayloadTimeout | Overloaded => StatusCode::SERVICE_UNAVAILABLE,
        }
    }
}

/// The body of every error response.
#[derive(Clone, Debug, Serialize, ToSchema)]
pub(crate) struct ApiError {
    error: ErrorCode,
    message: String,
}

pub(crate) type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub fn new(error: ErrorCode, message: impl Into<String>) -> ApiError {
        ApiError { error, message: message.into() }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = self.error.get_status_code();
        let mut response = (status, Json(self)).into_response();
        if matches!(status, StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS) {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from_static("1"));
        }
        response
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> ApiError {
        ApiError::new(ErrorCode::InvalidRequest, rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> ApiError {
        ApiError::new(ErrorCode::InvalidRequest, rejection.body_text())
    }
}

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Path), rejection(ApiError))]
pub(crate) struct Path<T>(pub T);

#[derive(FromRequestParts)]
#[from_request(via(axum::extract::Query), rejection(ApiError))]
pub(crate) struct Query<T>(pub T);
