// Tells the objects that Varve has written from those that someone with only the store's keys has.
#pragma once

#include "clients/s3/past_store.h"
#include "stored/format/cipher.h"

namespace varve {

Authenticator authenticator_for(const Key& key);

}  // namespace varve
