//! A builder's endpoints for transfers and accounts.

use crate::{
    error::{ApiError, ApiResult, ErrorCode, Path},
    handle::{Shared, Submission},
    log_search::is_replaced_in_log,
    origin::check_post_headers,
    records::create_not_ready_error,
    submissions::{create_full_pool_error, create_unconfirmed_error, wait_for_read_barrier},
    transfer_pool::PoolStatus,
};
use axum::{
    Json,
    body::Body,
    extract::State,
    http::{HeaderMap, StatusCode},
};
use serde::{Deserialize, Serialize};
use slotsim_backend::{ACCOUNT_COUNT, CLIENT_ACCOUNT_COUNT, MAX_RECEIPT_COUNT};
use slotsim_types::{Account, Digest, Slot, Snapshot, Transfer};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::oneshot;
use utoipa::ToSchema;

const MAX_BODY_BYTES: usize = 1024;
const BODY_TIMEOUT: Duration = Duration::from_secs(5);

/// A transfer. It executes once, when `nonce` equals the sender's nonce.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct TransferBody {
    /// A client account.
    #[schema(maximum = 999)]
    from: u32,
    #[schema(maximum = 99_999)]
    to: u32,
    amount: u64,
    nonce: u64,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum TransferStatus {
    Pending,
    Executed,
}

#[derive(Serialize, ToSchema)]
pub(crate) struct ReceiptBody {
    id: String,
    status: TransferStatus,
    /// The saved slot that executed the transfer; null while it is pending.
    slot: Option<u64>,
}

impl ReceiptBody {
    fn new(id: Digest, slot: Option<Slot>) -> Json<ReceiptBody> {
        let status = slot.map_or(TransferStatus::Pending, |_| TransferStatus::Executed);
        Json(ReceiptBody { id: id.to_string(), status, slot: slot.map(|slot| slot.0) })
    }
}

#[derive(Serialize, ToSchema)]
pub(crate) struct AccountBody {
    id: u32,
    balance: u64,
    /// The nonce of the account's next transfer.
    nonce: u64,
    /// The values are those after this saved slot.
    slot: u64,
}

fn get_saved_state(shared: &Shared) -> ApiResult<Snapshot> {
    let node = shared.options.node;
    if !shared.options.config.is_builder(node) {
        let message = format!("validator {node} holds no accounts; ask a builder listed in endpoints.json");
        return Err(ApiError::new(ErrorCode::NotABuilder, message));
    }
    shared.get_published_state().ok_or_else(|| create_not_ready_error("the latest state"))
}

fn find_account(snapshot: &Snapshot, account: u32, code: ErrorCode) -> ApiResult<Account> {
    let describe_error = || format!("account {account} does not exist; accounts are 0 to {}", ACCOUNT_COUNT - 1);
    snapshot.state.get_account(account).ok_or_else(|| ApiError::new(code, describe_error()))
}

/// Fails if the nonce of `transfer`, which has no receipt, is used.
fn check_nonce(transfer: &Transfer, sender: Account) -> ApiResult<()> {
    let Transfer { from, nonce, .. } = transfer;
    if *nonce < sender.nonce {
        let message = format!(
            "nonce {nonce} of account {from} is used, by another transfer or by this one before the last \
             {MAX_RECEIPT_COUNT} executed; its next nonce is {}",
            sender.nonce
        );
        return Err(ApiError::new(ErrorCode::NonceUsed, message));
    }
    Ok(())
}

async fn read_transfer(body: Body) -> ApiResult<Transfer> {
    let bytes = tokio::time::timeout(BODY_TIMEOUT, axum::body::to_bytes(body, MAX_BODY_BYTES))
        .await
        .map_err(|_| ApiError::new(ErrorCode::RequestTimeout, format!("the body took more than {BODY_TIMEOUT:?}")))?
        .map_err(|_| {
            ApiError::new(ErrorCode::BodyTooLarge, format!("the body exceeds {MAX_BODY_BYTES} bytes or is truncated"))
        })?;
    let TransferBody { from, to, amount, nonce } = serde_json::from_slice(&bytes).map_err(|error| {
        ApiError::new(ErrorCode::InvalidRequest, format!("expected JSON with from, to, amount and nonce: {error}"))
    })?;
    Ok(Transfer { from, to, amount, nonce })
}

/// Submits a transfer to a builder. Submitting it again, to any builder, is safe.
#[utoipa::path(post, path = "/v1/transactions", request_body = TransferBody, responses(
    (status = 200, description = "The transfer has already executed", body = ReceiptBody),
    (status = 202, description = "The transfer is pending, and durable in the input log", body = ReceiptBody),
    (status = 400, description = "The body is invalid", body = ApiError),
    (status = 403, description = "The sender is not a client account, or `Origin` is foreign", body = ApiError),
    (status = 404, description = "The node is not a builder", body = ApiError),
    (status = 408, description = "The body took more than 5 s", body = ApiError),
    (status = 409, description = "The nonce is used or the saved balance is too low", body = ApiError),
    (status = 413, description = "The body exceeds 1,024 bytes", body = ApiError),
    (status = 415, description = "`Content-Type` is not `application/json`", body = ApiError),
    (status = 429, description = "More than 500 transfers a second", body = ApiError),
    (status = 503, description = "The builder is recovering, the pool is full, or the input log does not answer", body = ApiError),
))]
pub(crate) async fn submit_transfer(
    State(shared): State<Arc<Shared>>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<(StatusCode, Json<ReceiptBody>)> {
    let transfer = read_transfer(body).await;
    check_post_headers(&headers)?;
    let (snapshot, transfer) = (get_saved_state(&shared)?, transfer?);
    let (id, Transfer { from, to, amount, .. }) = (transfer.get_id(), transfer);
    if from >= CLIENT_ACCOUNT_COUNT {
        let message = format!("from is {from}; clients send from accounts 0 to {}", CLIENT_ACCOUNT_COUNT - 1);
        return Err(ApiError::new(ErrorCode::ReservedSender, message));
    }
    let sender = find_account(&snapshot, from, ErrorCode::InvalidRequest)?;
    find_account(&snapshot, to, ErrorCode::InvalidRequest)?;
    if let Some(slot) = snapshot.state.get_execution_slot(&id) {
        return Ok((StatusCode::OK, ReceiptBody::new(id, Some(slot))));
    }
    check_nonce(&transfer, sender)?;
    if amount > sender.balance {
        // The balance may have fallen since an earlier submission, which can still execute.
        if let Some(receipt) = find_current_receipt(&shared, id).await? {
            return Ok((if receipt.slot.is_some() { StatusCode::OK } else { StatusCode::ACCEPTED }, receipt));
        }
        let message = format!("amount is {amount}; the saved balance of account {from} is {}", sender.balance);
        return Err(ApiError::new(ErrorCode::InsufficientBalance, message));
    }
    if admit_transfer(&shared, &transfer, &snapshot)? {
        commit_transfer(&shared, transfer, snapshot.slot).await?;
    }
    Ok((StatusCode::ACCEPTED, ReceiptBody::new(id, None)))
}

/// Fails if a limit refuses `transfer`. Returns false if the input log has it already.
fn admit_transfer(shared: &Shared, transfer: &Transfer, saved: &Snapshot) -> ApiResult<bool> {
    let pool = shared.lock_transfer_pool(saved);
    let is_new = !pool.is_pending(&transfer.get_id());
    if is_new && !pool.has_capacity(transfer, saved) {
        return Err(create_full_pool_error(transfer));
    }
    shared.ledger.lock().add_submission(Instant::now()).map(|()| is_new)
}

async fn commit_transfer(shared: &Shared, transfer: Transfer, unused_slot: Slot) -> ApiResult<()> {
    let (result, receiver) = oneshot::channel();
    (shared.submissions.try_send(Submission { transfer, unused_slot, result }))
        .map_err(|_| ApiError::new(ErrorCode::Overloaded, "too many transfers wait for the input log"))?;
    receiver.await.unwrap_or_else(|_| Err(create_unconfirmed_error()))
}

/// Returns the saved slot that executed a transfer.
#[utoipa::path(get, path = "/v1/transactions/{id}", params(("id" = String, Path, pattern = "^[0-9a-fA-F]{64}$")), responses(
    (status = 200, description = "The transfer has executed, or is pending on this builder", body = ReceiptBody),
    (status = 404, description = "The transfer is unknown, or the node is not a builder", body = ApiError),
    (status = 409, description = "Another transfer has used its nonce", body = ApiError),
    (status = 503, description = "The builder is recovering, or the input log does not answer", body = ApiError),
))]
pub(crate) async fn get_transfer(
    State(shared): State<Arc<Shared>>,
    Path(text): Path<String>,
) -> ApiResult<Json<ReceiptBody>> {
    let mut id = Digest::default();
    hex::decode_to_slice(&text, &mut id.0).map_err(|_| {
        ApiError::new(ErrorCode::InvalidRequest, format!("the id is {text:?}; expected 64 hexadecimal digits"))
    })?;
    find_current_receipt(&shared, id).await?.ok_or_else(|| {
        let message = format!("transfer {id} is neither pending nor among the last {MAX_RECEIPT_COUNT} executed");
        ApiError::new(ErrorCode::NotFound, message)
    })
}

/// Like [`find_receipt`], but returns `None` only if no builder has acknowledged the transfer.
async fn find_current_receipt(shared: &Arc<Shared>, id: Digest) -> ApiResult<Option<Json<ReceiptBody>>> {
    if let Some(receipt) = find_receipt(shared, id)? {
        return Ok(Some(receipt));
    }
    // Another builder may have acknowledged the transfer before this host's copy of the log got it.
    if !wait_for_read_barrier(shared.clone()).await {
        let message =
            format!("transfer {id} is unknown here, and this host cannot confirm that its input log is current");
        return Err(ApiError::new(ErrorCode::NotReady, message));
    }
    let (receipt, snapshot) = (find_receipt(shared, id)?, get_saved_state(shared)?);
    if receipt.is_none()
        && shared.lock_transfer_pool(&snapshot).has_forgotten_transfers(&snapshot)
        && is_replaced_in_log(shared.clone(), id).await.ok_or_else(|| create_not_ready_error("the latest state"))?
    {
        return Err(create_replaced_error(id));
    }
    Ok(receipt)
}

fn create_replaced_error(id: Digest) -> ApiError {
    ApiError::new(ErrorCode::NonceUsed, format!("another transfer has used the nonce of transfer {id}"))
}

/// Looks `id` up in the saved state and in this host's copy of the input log.
fn find_receipt(shared: &Shared, id: Digest) -> ApiResult<Option<Json<ReceiptBody>>> {
    let snapshot = get_saved_state(shared)?;
    if let Some(slot) = snapshot.state.get_execution_slot(&id) {
        return Ok(Some(ReceiptBody::new(id, Some(slot))));
    }
    match shared.lock_transfer_pool(&snapshot).get_status(&id) {
        Some(PoolStatus::Pending) => Ok(Some(ReceiptBody::new(id, None))),
        Some(PoolStatus::Replaced) => Err(create_replaced_error(id)),
        None => Ok(None),
    }
}

/// Returns an account's saved balance and nonce.
#[utoipa::path(get, path = "/v1/accounts/{id}", params(("id" = u32, Path, maximum = 99_999)), responses(
    (status = 200, description = "The account", body = AccountBody),
    (status = 404, description = "The account does not exist, or the node is not a builder", body = ApiError),
    (status = 503, description = "The builder is recovering", body = ApiError),
))]
pub(crate) async fn get_account(
    State(shared): State<Arc<Shared>>,
    Path(id): Path<u32>,
) -> ApiResult<Json<AccountBody>> {
    let snapshot = get_saved_state(&shared)?;
    let Account { balance, nonce } = find_account(&snapshot, id, ErrorCode::NotFound)?;
    Ok(Json(AccountBody { id, balance, nonce, slot: (snapshot.slot - 1).0 }))
}
