mod amounts;
mod compact_batch;
mod decoders;
mod merkle;
mod overlay_vector;
mod receipts;
mod samples;
mod wire_fixtures;
