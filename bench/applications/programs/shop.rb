# The shop in Rails's Active Record. ../shop.go describes the requests.
require "active_record"

ActiveRecord::Base.establish_connection(ENV.fetch("DATABASE_URL"))

class Account < ActiveRecord::Base
  has_many :orders
end

class Order < ActiveRecord::Base
  belongs_to :account, counter_cache: true
  has_many :items, dependent: :destroy
end

class Item < ActiveRecord::Base; end
class Tag < ActiveRecord::Base; end

module Shop
  def self.create(account, token)
    Order.transaction do
      items = %w[a b].map { |suffix| Item.new(name: token + suffix) }
      order = Account.find(account).orders.create!(token: token, note: token, items: items).reload
      [order.id, order.uuid, order.created_at.strftime("%s%6N"), *items.map(&:id)]
    end
  end

  def self.update(id, token)
    Order.transaction do
      order = Order.lock.find(id)
      order.update!(note: token)
      [order.items.create!(name: token).id]
    end
  end

  def self.delete(id) = [Order.find(id).destroy!.id]
  def self.tag(name) = [Tag.find_or_create_by!(name: name).id]
  def self.read(account) = Order.where(account_id: account).order(id: :desc).limit(10).map(&:id)
end

$stdout.sync = true
$stdin.each_line do |line|
  puts ["ok", *Shop.public_send(*line.split)].join(" ")
rescue ActiveRecord::ActiveRecordError => e
  puts "error #{e.message.inspect}"
end
