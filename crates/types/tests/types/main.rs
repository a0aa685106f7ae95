mod amounts;
mod decoders;
mod merkle;
mod overlay_vector;
mod receipts;
mod samples;
mod wire_fixtures;
