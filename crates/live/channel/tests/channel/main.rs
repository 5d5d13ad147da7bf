mod mesh;
mod proxy;
mod requests;
