mod caching_backend;
mod cluster_state;
mod coverage;
mod differential;
mod stream;
mod support;
