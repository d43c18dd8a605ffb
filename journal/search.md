# Search by digest, name, requester and time
