//! C2: the download of a state from builders, a few pages at a time.
//!
//! Each page that arrives prompts the request for another one, so the download runs at the rate of the links and fills
//! no queue. Each page is verified by itself, so a timeout or a faulty builder costs no page that has arrived.

use slotsim_state::Saveable;
use slotsim_types::{
    Bitmap, Blob, Context, Digest, MIN_SNAPSHOT_PAGE_COUNT, Message, Nanos, NodeId, NodeTime, SNAPSHOT_PAGE_BYTES,
    SnapshotPage, Work,
};

/// The most pages that are requested at a time.
const WINDOW_PAGE_COUNT: usize = 4;
/// The timeout of a request doubles at most this many times.
const MAX_BACKOFF_COUNT: u32 = 4;

#[derive(Saveable)]
struct PageRequest {
    index: usize,
    source: NodeId,
    sent_at: NodeTime,
}

#[derive(Saveable)]
pub struct StateDownload {
    pub root: Digest,
    pages: Vec<Option<Blob>>,
    requests: Vec<PageRequest>,
    /// The builders that were asked for a page and have sent no invalid one since.
    sources: Bitmap,
    /// The builders that have sent a valid page.
    responders: Bitmap,
    timeout_count: u32,
    /// The number of timeouts that a duplicate page has shown to be too short.
    backoff_count: u32,
    /// Pages above this index were requested only once, so their latency is known.
    max_expired_index: Option<usize>,
    latest_page_at: Option<NodeTime>,
}

impl StateDownload {
    pub fn new(root: Digest) -> StateDownload {
        StateDownload {
            root,
            pages: vec![None; MIN_SNAPSHOT_PAGE_COUNT as usize],
            requests: Vec::new(),
            sources: Bitmap::default(),
            responders: Bitmap::default(),
            timeout_count: 0,
            backoff_count: 0,
            max_expired_index: None,
            latest_page_at: None,
        }
    }

    /// Returns a download of `root` that starts with this one's timeout.
    pub fn create_successor(&self, root: Digest) -> StateDownload {
        StateDownload {
            backoff_count: self.backoff_count,
            timeout_count: self.backoff_count,
            ..StateDownload::new(root)
        }
    }

    fn get_timeout(&self, context: &Context) -> Nanos {
        get_initial_timeout(context) << self.backoff_count
    }

    /// Like [`Self::is_progressing`], but without the backoff, which can outlast the delay that caused it.
    pub fn has_recent_page(&self, context: &Context) -> bool {
        self.latest_page_at.is_some_and(|time| (context.now - time).abs() < 3 * get_initial_timeout(context))
    }

    /// Returns whether a page has arrived within the last three timeouts.
    pub fn is_progressing(&self, context: &Context) -> bool {
        self.latest_page_at.is_some_and(|time| (context.now - time).abs() < 3 * self.get_timeout(context))
    }

    pub fn list_responders(&self) -> Vec<NodeId> {
        self.responders.iter().collect()
    }

    /// Forgets the requests that have timed out, and returns whether there were any.
    pub fn expire_requests(&mut self, context: &Context) -> bool {
        let timeout = self.get_timeout(context);
        let expired = self.requests.extract_if(.., |request| (context.now - request.sent_at).abs() >= timeout);
        let expired_index = expired.map(|request| request.index).max();
        self.max_expired_index = self.max_expired_index.max(expired_index);
        let has_expired = expired_index.is_some();
        self.timeout_count += u32::from(has_expired);
        has_expired
    }

    /// Fills the window with requests to `sources` in turn.
    pub fn request_pages(&mut self, context: &mut Context, sources: &[NodeId]) {
        for &source in sources.iter().cycle().take(get_window_page_count(context) - self.requests.len()) {
            let Some(index) = self.find_unrequested_page().or_else(|| self.cancel_unanswered_request(source)) else {
                return;
            };
            self.sources.insert(source);
            self.requests.push(PageRequest { index, source, sent_at: context.now });
            context.send(source, Message::SnapshotRequest { root: self.root, page_index: index as u32 });
        }
    }

    fn find_unrequested_page(&self) -> Option<usize> {
        let is_requested = |index| self.requests.iter().any(|request| request.index == index);
        (0..self.pages.len()).find(|&index| self.pages[index].is_none() && !is_requested(index))
    }

    /// If `source` answers, cancels a request to a builder that never has, and returns the index of its page.
    fn cancel_unanswered_request(&mut self, source: NodeId) -> Option<usize> {
        let position = self.requests.iter().position(|request| !self.responders.contains(request.source))?;
        self.responders.contains(source).then(|| self.requests.remove(position).index)
    }

    /// Returns the encoded state if `page` completes it.
    pub fn add_page(&mut self, context: &mut Context, from: NodeId, page: SnapshotPage) -> Option<Blob> {
        if page.root != self.root || !self.sources.contains(from) {
            return None;
        }
        context.charge_work(Work::Hashing { byte_count: page.get_modelled_length() });
        if !context.backend.verify_snapshot_page(&page) {
            self.sources = self.sources.iter().filter(|&source| source != from).collect();
            return None;
        }
        let index = page.index as usize;
        if self.pages[index].replace(page.data).is_some() {
            self.backoff_count = (self.backoff_count + 1).min(self.timeout_count).min(MAX_BACKOFF_COUNT);
            return None;
        }
        // A faulty builder can send duplicates too, so a fast page shortens the timeout again.
        let is_fast = |request: &PageRequest| {
            request.index == index && !context.has_timed_out(request.sent_at, self.get_timeout(context) / 8)
        };
        if Some(index) > self.max_expired_index && self.requests.iter().any(is_fast) {
            self.backoff_count = self.backoff_count.saturating_sub(1);
            self.timeout_count = self.backoff_count;
        }
        self.latest_page_at = Some(context.now);
        self.responders.insert(from);
        self.requests.retain(|request| request.index != index);
        self.request_pages(context, &[from]);
        Some(SnapshotPage::join_pages(&self.pages.iter().map(Option::as_ref).collect::<Option<Vec<_>>>()?))
    }
}

/// If `value` is a download, lets `visit` replace the data of each page, given the state's root and the page's index. It is for
/// a [`slotsim_state::Rewriter`].
pub fn visit_downloaded_pages(value: &mut dyn std::any::Any, mut visit: impl FnMut(Digest, u32, &mut Blob)) {
    let Some(StateDownload { root, pages, .. }) = value.downcast_mut() else { return };
    for (page, index) in pages.iter_mut().zip(0..) {
        page.iter_mut().for_each(|data| visit(*root, index, data));
    }
}

/// Returns whether a full window would occupy this node's downlink for over half a slot. The sources' uplinks do not pace
/// the pages then.
pub fn is_downlink_slow(context: &Context) -> bool {
    let (config, window_bytes) = (context.config, WINDOW_PAGE_COUNT * SNAPSHOT_PAGE_BYTES as usize);
    config.placements[context.node.as_usize()].downlink_bits_per_second.is_some()
        && config.get_download_time(context.node, window_bytes) > config.timing.slot_duration / 2
}

fn get_window_page_count(context: &Context) -> usize {
    if is_downlink_slow(context) { 1 } else { WINDOW_PAGE_COUNT }
}

/// Returns the timeout of a request before any backoff. It is checked once a slot, so on a fast link it is less than a
/// slot.
fn get_initial_timeout(context: &Context) -> Nanos {
    let window_bytes = WINDOW_PAGE_COUNT * SNAPSHOT_PAGE_BYTES as usize;
    context.config.timing.slot_duration * 3 / 4 + context.config.get_download_time(context.node, window_bytes)
}
